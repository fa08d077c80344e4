"""Requests that fail over between gateways."""
