//! Embeds the wire messages of the transponder exchange in a `Message`.

pub mod report {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use trackmesh_types::TransponderReport;
    use trackmesh_wire::messages::transponders::{
        decode_transponder_report, encode_transponder_report,
    };

    pub fn serialize<S: Serializer>(
        report: &TransponderReport,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode_transponder_report(report))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<TransponderReport, D::Error> {
        decode_transponder_report(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}

pub mod reply {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};
    use trackmesh_types::TransponderReply;
    use trackmesh_wire::messages::transponders::{
        decode_transponder_reply, encode_transponder_reply,
    };

    pub fn serialize<S: Serializer>(
        reply: &TransponderReply,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&encode_transponder_reply(reply))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<TransponderReply, D::Error> {
        decode_transponder_reply(<&[u8]>::deserialize(deserializer)?).map_err(D::Error::custom)
    }
}
