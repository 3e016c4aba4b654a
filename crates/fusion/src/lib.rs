//! Track association, bias estimation and identity.
