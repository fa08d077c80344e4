"""Runs sans-I/O nodes on sockets, timers and child processes."""
