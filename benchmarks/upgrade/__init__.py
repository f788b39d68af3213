"""An upgrade from a released commit with real nodes, gateways and sensors."""
