package identity

// ConfirmationFileName is the file with which an operator confirms that an upgraded data directory has fewer than five voters.
const ConfirmationFileName = "confirm-replicas"
