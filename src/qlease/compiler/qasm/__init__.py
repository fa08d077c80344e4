"""The OpenQASM 2 and OpenQASM 3 front end."""
