"""The process that starts and restarts one machine's nodes."""
