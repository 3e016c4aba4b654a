//! Self-forming radar track fusion network.

fn main() {}
