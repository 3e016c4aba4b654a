//! Binary encodings of reports, messages and pictures.
