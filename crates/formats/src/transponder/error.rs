//! Why a message is rejected.

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransponderError {
    #[error("a line is neither an NMEA sentence nor AIS; check the format of the input")]
    NotNmea,
    #[error("an AIS sentence is invalid: {0}")]
    Ais(String),
    #[error("a line is not a BaseStation message; check the format of the input")]
    NotBaseStation,
    #[error("field {index} of a BaseStation message holds {text:?}, which is invalid")]
    BaseStationField { index: usize, text: String },
    #[error(
        "a BaseStation line stops in field {index} without a line end; send whole lines in each \
         datagram, or use tcp://"
    )]
    TruncatedLine { index: usize },
}
