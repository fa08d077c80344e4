"""The sampler node."""
