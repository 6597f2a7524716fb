# Deals Cyrus's sync log out by user, to one channel for each sync_client. Cyrus's master runs it, so its CPU counts as Cyrus's.
# It reads and writes sync logs as Cyrus does: rename, fcntl lock, fsync, unlink.
use strict; use Fcntl; use IO::Handle; use Digest::MD5 'md5';
my ($dir, $n) = @ARGV;
my $run = "$dir/peer/log-run";
sub lock_file { my $l = pack 's s x4 q q i x4', F_WRLCK, 0, 0, 0, 0; fcntl $_[0], F_SETLKW, $l or die "lock: $!" }
mkdir $_ for $dir, map "$dir/s$_", 0 .. $n - 1;
while (1) {
  unless (-e $run or rename "$dir/peer/log", $run) { select undef, undef, undef, 0.01; next }
  open my $in, '+<', $run or die "$run: $!";
  lock_file $in;
  my @part;
  while (<$in>) { $part[/\b(u\d+)\b/ ? unpack('N', md5 $1) % $n : 0] .= $_ }
  for my $i (grep defined $part[$_], 0 .. $n - 1) {
    my $log = "$dir/s$i/log";
    open my $out, '>>', $log or die "$log: $!";
    lock_file $out;
    redo if (stat $out)[1] != ((stat $log)[1] // -1);
    print $out $part[$i] and $out->flush and $out->sync or die "$log: $!";
  }
  unlink $run;
  select undef, undef, undef, 0.02;
}
