"""An outside check of the promises, from the HTTP API and `trackmesh truth` alone."""
