//! Runs the relay of the clustering at the sink.

use trackmesh_cluster::{RelayClient, ZoneRelay};
use trackmesh_types::NodeId;

use crate::{context::Context, message::Message, root::downlink::send_reply};

#[derive(Default)]
pub struct SinkRelay(ZoneRelay);

impl SinkRelay {
    /// Takes a request of `node` that has reached the root tier at `gateway`.
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        gateway: NodeId,
        node: NodeId,
        request: &[u8],
    ) {
        let (now, cycle) = (context.now.monotonic, context.get_cycle());
        send_replies(
            context,
            self.0.handle_request(now, cycle, RelayClient { node, gateway }, request),
        );
    }

    /// Call it at the start of the idle half of each cycle.
    pub fn publish_list(&mut self, context: &mut Context) {
        let replies = self.0.publish_list(context.get_cycle());
        send_replies(context, replies);
    }
}

fn send_replies(context: &mut Context, replies: Vec<(RelayClient, Vec<u8>)>) {
    for (client, reply) in replies {
        send_reply(context, client.gateway, client.node, &Message::ZoneRelayReply(reply));
    }
}
