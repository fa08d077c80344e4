# Purification
