//! The coordinator's decisions: messages and ticks in, actions out.
