"""Earlier formats of the catalog's snapshot and log."""
