"""Earlier formats of the records that clients save."""
