"""The cluster's health and metrics, as a gateway collects them."""
