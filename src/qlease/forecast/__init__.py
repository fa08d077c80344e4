"""Runs one placed program alone in the devices' kernel, to predict it on an idle testbed. See journal/estimates.md."""
