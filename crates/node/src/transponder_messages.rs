//! Embeds the wire message of a transponder report in a recorded job of the root merge.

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
