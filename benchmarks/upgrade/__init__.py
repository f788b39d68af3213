"""An upgrade from release 0.1.0 with real nodes, gateways and sensors."""
