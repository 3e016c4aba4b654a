"""A sensor simulation and a scorer that share no code or model with the Rust crates."""
