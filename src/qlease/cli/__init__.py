"""The qlease command."""
