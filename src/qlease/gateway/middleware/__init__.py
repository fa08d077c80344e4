"""What every request passes through: connections, authentication, limits and response forms."""
