<?php
// Roundcube 1.6 for Twinbox. Add this to the end of its config.inc.php, with your own host name. See docs/roundcube.md.

// The proxy in front of a pair or a fleet, and not one side. tls:// means STARTTLS.
$config['imap_host'] = 'ssl://mail.example.org:993';
$config['managesieve_host'] = 'tls://mail.example.org:4190';

$config['plugins'][] = 'managesieve';
// Debian's Roundcube otherwise writes folder names in a way that Sieve doesn't know, and mail for "Bücher" stays in INBOX.
$config['managesieve_mbox_encoding'] = 'UTF-8';
// A page for out-of-office replies. Twinbox needs sieve.relay for them.
$config['managesieve_vacation'] = 1;

// A tab for sharing, in each folder's settings. Only public folders can be shared with "anyone".
$config['plugins'][] = 'acl';
$config['acl_specials'] = [];

// A folder may hold both mail and folders. Without this, Roundcube makes and deletes two to find out.
$config['imap_dual_use_folders'] = true;
