//! Totals since the start of the process.

macro_rules! define_counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        #[derive(Clone, Copy, Debug, Default)]
        pub struct Counters {
            $($(#[$doc])* pub $name: u64,)*
        }

        impl Counters {
            pub fn to_pairs(self) -> impl Iterator<Item = (&'static str, u64)> {
                [$((stringify!($name), self.$name)),*].into_iter()
            }
        }
    };
}

define_counters! {
    frames_sent,
    frames_received,
    /// Shorter than a header and a tag.
    frames_truncated,
    /// Of another format version or key, or addressed to another node.
    frames_foreign,
    /// The authentication tag is wrong.
    frames_forged,
    /// Seen before, or from an earlier boot of the sender.
    frames_replayed,
    /// From a session that has not yet answered a challenge.
    frames_unverified,
    /// Authentic, but with a record that does not decode.
    frames_malformed,
    /// Sent in several frames, because the link drops long ones.
    frames_segmented,
    messages_sent,
    messages_delivered,
    messages_undeliverable,
    /// Dropped at the end of their lifetime.
    messages_expired,
    /// Dropped because a queue was full.
    messages_overflowed,
    /// Copies of a message that had already arrived here.
    messages_duplicated,
    retransmissions,
    /// Payload bytes that this node accepted for other nodes.
    relayed_bytes,
    duplicate_ids_detected,
}
