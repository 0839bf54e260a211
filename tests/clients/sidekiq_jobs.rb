# Defines a Sidekiq job that appends its index to the list `done`. REDIS_URL names the server.
# As a program, it enqueues jobs. usage: sidekiq_jobs.rb COUNT

require 'sidekiq'

Redis.silence_deprecations = true

class RecordJob
  include Sidekiq::Worker

  def perform(index, _padding)
    Sidekiq.redis { |client| client.rpush('done', index) }
  end
end

if $PROGRAM_NAME == __FILE__
  (0...Integer(ARGV[0])).each_slice(100) do |indexes|
    arguments = indexes.map { |index| [index, 'x' * 500] }
    Sidekiq::Client.push_bulk('class' => RecordJob, 'queue' => 'rewards', 'args' => arguments)
  end
end
