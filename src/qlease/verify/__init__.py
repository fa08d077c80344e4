"""The deterministic simulator, fault injection and the audit."""
