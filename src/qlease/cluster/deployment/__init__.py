"""Plans for many hosts."""
