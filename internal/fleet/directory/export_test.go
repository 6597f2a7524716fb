package directory

// NoteListing is AfterListing, with no slack.
var NoteListing = (*Client).noteListing
